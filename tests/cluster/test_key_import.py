"""The repetition of `key import`."""

import time

from support.observed_cluster import ClusterFactory


def test_import_with_an_expiry_can_be_repeated(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4")
    path = cluster.directory / "player.secret"
    path.write_text("secret-of-the-player\n")
    arguments = ("key", "import", "AKIAPLAYER", f"--secret-file={path}", "--expires=90d")
    cluster.run_command(*arguments)
    time.sleep(1.1)  # The second expiry time differs, also in whole seconds.
    keys = cluster.query_json("key", "list")
    (expiry_time,) = (key["expiry_time"] for key in keys["keys"] if key["expiry_time"])
    assert f"expires at {expiry_time}" in cluster.run_command(*arguments).stdout
    assert cluster.query_json("key", "list") == keys
    result = cluster.run_command(*arguments[:-1], "--expires=89d", check=False)
    assert "another secret or scope, user or expiry time" in result.stderr
