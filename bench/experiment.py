"""Usage: experiment.py WORKLOADS VARIANT... A variant is NAME=VALUE,... of X_ variables."""
import os, re, sys, tempfile, json, time
from pathlib import Path
from harness.cluster import *
from harness.load import *
from harness.usage import *
names = sys.argv[1].split(",")
directory = Path(tempfile.mkdtemp(dir=REPOSITORY_ROOT / "build"))
options = {}
for name in names:
    base = "large-get" if name.startswith("seek") else name.split("@")[0]
    workload = json.loads((WORKLOAD_DIRECTORY / f"{base}.json").read_text())
    if name.startswith("seek"): workload.update(mix={"range_get": 1}, range_bytes=4096, object_count=32)
    if name.startswith("video"):  # Without overwrites, so that the preload can be reused.
        workload["mix"]["overwrite"] = 0
        workload["object_count"] = 30
    path = directory.parent / f"{name}.json"
    path.write_text(json.dumps(workload))
    options[name] = LoadOptions(path, bucket=name.replace("@", "-"))
os.environ.update({f"X_{item.split('=')[0]}": item.split("=")[1] for item in sys.argv[2].split(",")})
with start_cluster(directory, ["--node-capacity=5GiB", "--gateway-threads=8", "--no-gateway-cache"]) as cluster:
    for name in names: preload_objects(cluster, options[name])
    for variant in sys.argv[2:]:
        cluster.run_local("down")
        values = dict(item.split("=") for item in variant.split(",") if item)
        for key in [key for key in os.environ if key.startswith("X_")]: del os.environ[key]
        os.environ.update({f"X_{key}": value for key, value in values.items()})
        os.environ["MALLOC_CONF"] = values.get("M", "").replace("+", ",")
        config = directory / "config/gw1.toml"
        config.write_text(re.sub(r"threads = \d+", f"threads = {values.get('T', 12)}", config.read_text()))
        cluster.run_local("up")
        wait_until(cluster.has_all_pieces, "12 pieces")
        line = variant
        for name in names:
            extra = [f"--connections={values['C']}"] if "C" in values else []
            if "@" in name: extra.append(f"--rate={name.split('@')[1]}")
            if "put" in name: extra += ["--max-write-bytes=4000000000", f"--seed={int(time.time())}"]
            with start_load(cluster, options[name], "--skip-preload", "--duration=2.5", *extra) as load:
                load.wait_for_timed_phase()
                before = measure_usage(cluster)
                if "STOP" in values:
                    time.sleep(0.5)
                    cluster.run_local("pause", "--node=r01n01")
                report = load.wait_for_report()
            usage = measure_usage(cluster) - before
            if "STOP" in values: cluster.run_local("resume")
            total = report["total"]
            size = total["mb_per_s"] * report["elapsed_s"]
            if "small" in name or "seek" in name or "@" in name:
                line += f" |{total['ops_per_s']:.0f}/s p50 {total['p50_ms']:.1f} p99 {total['p99_ms']:.1f} max {total['max_ms']:.0f} B{usage['network_bytes'] / total['count']:.0f}"
            else:
                line += f" |{total['mb_per_s'] / 1000:.1f} g{usage['gateway'] / size:.0f} n{usage['node'] / size:.0f} c{report['cpu_s'] * 1e6 / size:.0f} x{usage['network_bytes'] / size / 1e6:.2f}"
            if count_failed_requests(report): line += f" ERR{count_failed_requests(report)}"
        print(line, flush=True)
