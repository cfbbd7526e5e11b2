"""The Ansible role on local directories, and the commands that add one disk."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import DODECA_PATH, REPOSITORY_ROOT, JsonObject, run_dodeca, wait_until
from support.objects import KIB, ObjectSet
from support.observed_cluster import EXIT_FAILURE, EXIT_REFUSED, EXIT_USAGE, ObservedCluster
from support.s3_client import BUCKET, create_boto_client

PACKAGING_DIRECTORY = REPOSITORY_ROOT / "packaging"
# Records its calls, and answers as the system's program would for the signature in the device.
MOCK_PROGRAM = """#!/bin/bash
echo "${0##*/} $*" >>"$DODECA_ROOT/calls"
case "${0##*/} $1" in
  "blkid "*) [[ ${*: -1} != /dev/mapper/* ]] && grep = "${*: -1}" || exit 2 ;;
  "mkfs.ext4 "*) [[ $4 != -L ]] || printf 'TYPE=ext4\\nLABEL=%s\\nUUID=%s\\n' "$5" $$ >"$6" ;;
  "cryptsetup luksFormat") printf 'TYPE=crypto_LUKS\\nLABEL=%s\\nUUID=%s\\n' "$6" $$ >"$7" ;;
  "cryptsetup status") sed 's/^/  device:  /' "$DODECA_ROOT/mapped-device" 2>/dev/null ;;
  "findmnt "*) cat "$DODECA_ROOT/mounted-device" 2>/dev/null ;;
  "mountpoint "*) [[ -f $DODECA_ROOT/mounted-device ]] ;;
esac
"""


@pytest.fixture
def trial_directory(scratch_directory: Path) -> Iterator[Path]:
    yield scratch_directory
    for path in scratch_directory.glob("*/*.pid"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(path.read_text()), signal.SIGKILL)


def run_playbook(
    directory: Path,
    hosts: JsonObject,
    racks: list[str],
    playbook_path: Path = PACKAGING_DIRECTORY / "ansible" / "site.yml",
) -> str:
    variables = {
        "ansible_connection": "local",
        "ansible_python_interpreter": "/usr/bin/python3",
        "dodeca_admin_directory": str(directory / "admin"),
        "dodeca_binary": str(DODECA_PATH),
        "dodeca_racks": racks,
        "dodeca_trial_root": f"{directory}/{{{{ inventory_hostname }}}}",
    }
    inventory_path = directory / "inventory.json"
    inventory_path.write_text(json.dumps({"dodeca": {"vars": variables, "hosts": hosts}}))
    environment = {
        **os.environ,
        "ANSIBLE_HOME": str(directory / "ansible"),
        "ANSIBLE_PIPELINING": "true",
        "ANSIBLE_REMOTE_TEMP": str(directory / "ansible"),
        "LC_ALL": "C.UTF-8",
    }
    return subprocess.run(
        ["ansible-playbook", "-i", inventory_path, playbook_path],
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ).stdout


def describe_machine(rack: str) -> JsonObject:
    disks = [{"name": f"{rack}n{index}", "port": 7100 + index} for index in range(4)]
    return {"dodeca_rack": rack, "dodeca_disks": disks}


def test_playbook_fails_without_a_host(trial_directory: Path) -> None:
    output = run_playbook(trial_directory, {}, [])
    assert "its group dodeca has no host" in output and "failed=1" in output, output


@pytest.mark.usefixtures("firewall")  # The addresses are fixed.
def test_role_deploys_a_cluster_and_adds_a_rack(trial_directory: Path) -> None:
    def query_json(*arguments: str) -> JsonObject:
        config_path = trial_directory / "admin" / "admin.toml"
        return dict(json.loads(run_dodeca(*arguments, "--json", config_path=config_path).stdout))

    racks = ["r1", "r2", "r3"]
    hosts: JsonObject = {
        f"127.1.0.{rack[1]}": {**describe_machine(rack), "dodeca_monitor": f"mon{rack[1]}"}
        for rack in racks
    }
    hosts["127.1.0.1"]["dodeca_gateway"] = True
    key_path = trial_directory / "disks.key"
    key_path.write_text("first key")
    hosts["127.1.0.1"]["dodeca_files"] = [str(key_path)]
    output = run_playbook(trial_directory, hosts, racks)
    assert output.count("failed=0") == 3, output
    description = {**query_json("key", "create"), "endpoints": ["http://127.1.0.1:9000"]}
    objects = ObjectSet(create_boto_client(description), BUCKET)
    objects.client.create_bucket(Bucket=BUCKET)
    objects.put_object("key", 100 * KIB)

    etc_directory = trial_directory / "127.1.0.1" / "etc" / "dodeca"
    secret_path = trial_directory / "admin" / "cluster.secret"
    secret = secret_path.read_text()
    secret_path.write_text("0" * 64)
    output = run_playbook(trial_directory, hosts, racks)
    assert (etc_directory / "cluster.secret").read_text() == secret, output
    secret_path.write_text(secret)
    key_path.write_text("second key")

    hosts["127.1.0.4"] = describe_machine("r4")
    assert "dodeca_rack=r4 is not in dodeca_racks" in run_playbook(trial_directory, hosts, racks)
    assert not (trial_directory / "127.1.0.4").exists()
    output = run_playbook(trial_directory, hosts, [*racks, "r4"])
    assert output.count("failed=0") == 4, output
    assert (etc_directory / "disks.key").read_text() == "first key"
    # The first machine also starts the rebalance.
    assert re.findall(r"changed=(\d+)", output)[:3] == ["1", "0", "0"], output
    wait_until(
        lambda: bool(query_json("status")["rebalance"]["state"] == "idle"), "the rebalance ends"
    )
    nodes = query_json("status")["nodes"]
    assert len(nodes) == 16 and all(node["up"] and node["slot_count"] > 0 for node in nodes)

    # The same state as after a run that added a disk and was interrupted.
    query_json("node", "drain", "r4n0", "--wait")
    query_json("node", "undrain", "r4n0")
    assert run_playbook(trial_directory, hosts, [*racks, "r4"]).count("failed=0") == 4
    wait_until(
        lambda: all(node["slot_count"] > 0 for node in query_json("status")["nodes"]),
        "every node has slots",
    )
    objects.verify_objects()

    # The inventory still names a removed node, whose disk has been taken out.
    query_json("node", "drain", "r4n1", "--wait")
    pid_path = trial_directory / "127.1.0.4" / "r4n1.pid"
    os.kill(int(pid_path.read_text()), signal.SIGKILL)
    pid_path.unlink()
    query_json("node", "remove", "r4n1")
    shutil.rmtree(pid_path.parent / "srv" / "dodeca" / "r4n1")
    output = run_playbook(trial_directory, hosts, [*racks, "r4"])
    assert output.count("failed=0") == 4 and not pid_path.exists(), output

    query_json("rack", "rename", "r4", "hall2")
    hosts["127.1.0.4"]["dodeca_disks"].append({"name": "r4n4", "port": 7104})
    output = run_playbook(trial_directory, hosts, [*racks, "r4"])
    assert "r4" not in {node["rack"] for node in query_json("status")["nodes"]}
    assert "dodeca_rack=r4, but this machine has nodes in rack hall2" in output


def create_mock_machine(cluster: ObservedCluster, root: Path) -> dict[str, str]:
    """Returns the environment in which dodeca-add-disk uses `root` and the mock programs."""
    (root / "etc" / "dodeca" / "nodes").mkdir(parents=True)
    cluster_file = cluster.directory / "cluster.toml"
    (root / "etc" / "dodeca" / "admin.toml").write_text(f'cluster_file = "{cluster_file}"')
    (root / "bin").mkdir()
    (root / "bin" / "dodeca").symlink_to(DODECA_PATH)
    for name in "blkid chown cryptsetup findmnt mkfs.ext4 mount mountpoint systemctl".split():
        (root / "bin" / name).write_text(MOCK_PROGRAM)
        (root / "bin" / name).chmod(0o755)
    return {"PATH": f"{root}/bin:/usr/bin", "DODECA_ROOT": str(root)}


def test_role_finishes_an_interrupted_addition(
    shared_cluster: ObservedCluster, tmp_path: Path
) -> None:
    root = tmp_path / "127.1.0.1"
    role = {"name": f"{PACKAGING_DIRECTORY}/ansible/roles/dodeca", "tasks_from": "disks"}
    variables = {
        "dodeca_is_trial": False,
        "dodeca_add_disk_script": f"{PACKAGING_DIRECTORY}/dodeca-add-disk",
        "dodeca_admin_directory": f"{root}/etc/dodeca",
    }
    play = {
        "hosts": "dodeca",
        "gather_facts": False,
        "environment": create_mock_machine(shared_cluster, root),
        "tasks": [{"include_role": role, "vars": variables}],
    }
    playbook_path = tmp_path / "playbook.json"
    playbook_path.write_text(json.dumps([play]))
    # The mocked mount has no size.
    wrapper_path = root / "bin" / "dodeca"
    wrapper_path.unlink()
    wrapper_path.write_text(f'#!/bin/bash\nexec "{DODECA_PATH}" "$@" --capacity=1GiB\n')
    wrapper_path.chmod(0o755)
    (root / "device").touch()
    disk = {"name": "new", "port": 7100, "device": f"{root}/device"}
    hosts = {root.name: {"dodeca_rack": "r01", "dodeca_disks": [disk]}}

    def add_disks(expected_text: str) -> str:
        """Returns the calls of the system's programs."""
        (root / "calls").write_text("")
        output = run_playbook(tmp_path, hosts, ["r01"], playbook_path)
        assert expected_text in output, output
        return (root / "calls").read_text()

    systemctl_path = root / "bin" / "systemctl"
    systemctl_path.write_text("#!/bin/bash\n[[ $1 != enable ]] || kill -KILL $PPID\n")
    add_disks("failed=1")
    assert (root / "etc" / "dodeca" / "nodes" / "new.toml").exists()
    systemctl_path.write_text(MOCK_PROGRAM)
    calls = add_disks("failed=0")
    assert "mkfs" not in calls and calls.endswith("systemctl enable --now dodeca-node@new\n")
    assert add_disks("failed=0") == ""


def test_script_adds_only_a_blank_disk_of_a_confirmed_rack(
    shared_cluster: ObservedCluster, tmp_path: Path
) -> None:
    environment = create_mock_machine(shared_cluster, tmp_path)
    (tmp_path / "etc" / "fstab").write_text("# No line end")
    device, calls_path = tmp_path / "device", tmp_path / "calls"

    def add_disk(expected_status: int, expected_text: str, *arguments: str) -> str:
        """Returns the calls of the system's programs."""
        calls_path.write_text("")
        command = [f"{PACKAGING_DIRECTORY}/dodeca-add-disk", *arguments, "--listen=127.1.0.1:7100"]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, umask=0o27
        )
        assert result.returncode == expected_status, result
        assert expected_text in result.stdout + result.stderr
        return calls_path.read_text()

    def read_source() -> str:
        return device.read_text().split()[-1]

    device.write_text("TYPE=ext4\nLABEL=other\n")
    assert add_disk(EXIT_REFUSED, "has no rack r3,", str(device), "new", "--rack=r3") == ""
    assert add_disk(EXIT_REFUSED, "NODE_EXISTS", str(device), "r01n01", "--rack=r01") == ""
    arguments = (str(device), "new", "--rack=r13", "--new-rack")
    assert "mkfs" not in add_disk(EXIT_FAILURE, "is not blank", *arguments)
    device.write_text("")
    assert add_disk(0, "can be added", *arguments, "--check") == ""
    assert add_disk(0, "Usage: dodeca-add-disk", *arguments, "--help") == ""
    assert "mkfs" in add_disk(EXIT_FAILURE, "is not a mount point", *arguments)
    for expected_text in ("Formatted node new", "already formatted"):
        calls = add_disk(0, expected_text, *arguments, "--capacity=1GiB")
        assert "mkfs" not in calls and calls.endswith("systemctl enable --now dodeca-node@new\n")
    first_source = read_source()
    expected_entry = f"{first_source} {tmp_path}/srv/dodeca/new ext4 noatime,nofail 0 2"
    assert (tmp_path / "etc" / "fstab").read_text() == f"# No line end\n{expected_entry}\n"
    config_flag = f"--config={tmp_path}/etc/dodeca/nodes/new.toml"
    run_dodeca("node", "run", config_flag, "--name=new", "--check-config")
    config_path = tmp_path / "etc" / "dodeca" / "nodes" / "new.toml"
    assert config_path.stat().st_mode & 0o777 == 0o644
    assert add_disk(EXIT_REFUSED, "CONFIG_DIFFERS", str(device), "new", "--rack=r01") == ""

    # The system disk is reinstalled, after a run that ended before it changed the file's owner.
    config_path.unlink()
    identity_path = tmp_path / "srv" / "dodeca" / "new" / "identity"
    identity = identity_path.read_bytes()
    pairing_path = identity_path.with_name("segment-cold-800000000001")
    pairing_path.touch()
    add_disk(EXIT_FAILURE, "set fast_directory", *arguments, "--capacity=1GiB")
    pairing_path.rename(identity_path.with_name("segment"))
    owner_id = os.geteuid() or 1
    os.chown(identity_path.parent, owner_id, -1)
    add_disk(0, "already formatted", *arguments, "--capacity=1GiB")
    assert (identity_path.parent / "segment").stat().st_uid == owner_id
    assert config_path.exists() and identity_path.read_bytes() == identity
    assert identity_path.stat().st_uid == owner_id
    shutil.copy(shared_cluster.get_data_directory("r01n01") / "owner", identity_path.parent)
    add_disk(EXIT_FAILURE, "belongs to node=r01n01", *arguments, "--capacity=1GiB")

    device.write_text("")
    (tmp_path / "key").write_text("key")
    arguments = ("--luks", f"{tmp_path}/key", str(device), "luks")
    calls = add_disk(0, "Formatted node luks", *arguments, "--rack=r01", "--capacity=1GiB")
    assert re.search(r"luksFormat.*cryptsetup open.*mkfs[^\n]*/dev/mapper/luks", calls, re.S)
    expected_entry = f"luks {read_source()} {tmp_path}/key luks,nofail\n"
    assert (tmp_path / "etc" / "crypttab").read_text() == expected_entry

    # The node gets two plain disks, and then two encrypted ones. All have the same label.
    for flags in ((), (), arguments[:2], arguments[:2]):
        device.write_text("")
        add_disk(0, "", *flags, str(device), "luks", "--rack=r01", "--capacity=1GiB")
        expected_source = "/dev/mapper/luks" if flags else read_source()
        fstab_lines = (tmp_path / "etc" / "fstab").read_text().splitlines()
        assert [line.split()[0] for line in fstab_lines[1:]] == [first_source, expected_source]
        expected_entry = f"luks {read_source()} {tmp_path}/key luks,nofail\n"
        assert (tmp_path / "etc" / "crypttab").read_text() == (expected_entry if flags else "")

    # The node's previous disk is still in use.
    device.write_text("")
    (tmp_path / "mapped-device").write_text("/dev/previous\n")
    assert "luksFormat" not in add_disk(EXIT_FAILURE, "/dev/previous", *arguments, "--rack=r01")
    device.write_text("TYPE=ext4\nLABEL=luks\nUUID=1\n")
    arguments = (str(device), "luks", "--rack=r01", "--capacity=1GiB")
    (tmp_path / "mounted-device").write_text("/dev/previous\n")
    add_disk(EXIT_FAILURE, "/dev/previous", *arguments)
    assert (tmp_path / "etc" / "crypttab").read_text() == expected_entry
    (tmp_path / "device-link").symlink_to(device)
    (tmp_path / "mounted-device").write_text(f"{tmp_path}/device-link\n")
    add_disk(0, "already formatted", *arguments)


def test_node_add_refuses_the_address_of_another_machine(shared_cluster: ObservedCluster) -> None:
    arguments = ("node", "add", "new", "--rack=r01", "--listen=192.0.2.1:7100", "--check")
    result = shared_cluster.run_command(*arguments, check=False)
    assert result.returncode == EXIT_USAGE and "no address of this machine" in result.stderr
