"""Bytes, tags and metadata of a key have one order, through any gateways."""

from concurrent.futures import ThreadPoolExecutor

from support.observed_cluster import ObservedCluster


def test_concurrent_changes_of_tags_and_metadata_both_take_effect(
    shared_cluster: ObservedCluster,
) -> None:
    objects = shared_cluster.create_objects("write-order")
    client, target = objects.client, {"Bucket": objects.bucket, "Key": "key"}
    objects.put_object("key", 1000)
    with ThreadPoolExecutor(2) as executor:
        for value in map(str, range(30)):
            tags = [{"Key": "state", "Value": value}]
            requests = [
                executor.submit(client.put_object_tagging, **target, Tagging={"TagSet": tags}),
                executor.submit(client.copy_object, **target, CopySource=target,
                                MetadataDirective="REPLACE", Metadata={"state": value}),
            ]
            for request in requests:
                request.result()
            assert client.get_object_tagging(**target)["TagSet"] == tags
            assert client.head_object(**target)["Metadata"] == {"state": value}
