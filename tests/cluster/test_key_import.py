"""The repetition of `key import`."""

import time

from support.known_bugs import check_known_bug, expect_known_bug
from support.observed_cluster import ClusterFactory


@expect_known_bug("O102")
def test_import_with_an_expiry_can_be_repeated(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4")
    path = cluster.directory / "player.secret"
    path.write_text("secret-of-the-player\n")
    arguments = ("key", "import", "AKIAPLAYER", f"--secret-file={path}", "--expires=90d")
    cluster.run_command(*arguments)
    time.sleep(1.1)  # The second expiry time differs, also in whole seconds.
    result = cluster.run_command(*arguments, check=False)
    check_known_bug(result.returncode == 0, result.stderr)
