"""A gateway bounds its running listings, and refuses the excess with SlowDown."""

from concurrent.futures import ThreadPoolExecutor

from support.objects import capture_error
from support.observed_cluster import ClusterFactory

LISTING_COUNT = 200


def test_listings_beyond_the_limit_get_slow_down(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--gateway-threads=1", "--groups=4")
    objects = cluster.create_objects()
    objects.put_object("key", 100)
    # With 7 owners, each listing runs until its retries time out.
    racks = ("r08", "r09", "r10", "r11", "r12")
    cluster.control_processes("kill", *racks)

    def get_error_code(_index: int) -> str:
        return capture_error(
            lambda: objects.client.list_objects_v2(Bucket=objects.bucket, MaxKeys=1)
        )[1]

    with ThreadPoolExecutor(LISTING_COUNT) as executor:
        codes = set(executor.map(get_error_code, range(LISTING_COUNT)))
    assert codes == {"ServiceUnavailable", "SlowDown"}
    cluster.control_processes("start", *racks)
    cluster.wait_until_caught_up()
    objects.verify_objects()
