"""Copies in a bucket with versioning."""

import time

import pytest
from support.objects import capture_error
from support.observed_cluster import ObservedCluster
from support.s3_client import create_boto_client
from support.versions import create_versioned_bucket


@pytest.mark.parametrize("operation", ["copy", "restore"])
def test_copy_to_the_same_key_is_no_result_of_the_upload(
    shared_cluster: ObservedCluster, operation: str
) -> None:
    client = create_boto_client(shared_cluster.read_description(), attempt_count=10)
    target = {"Bucket": create_versioned_bucket(client), "Key": "key"}
    upload = {"UploadId": client.create_multipart_upload(**target)["UploadId"], **target}
    etag = client.upload_part(PartNumber=1, Body=b"part", **upload)["ETag"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    client.complete_multipart_upload(MultipartUpload=parts, **upload)
    if operation == "copy":
        client.copy_object(CopySource=target, MetadataDirective="REPLACE", **target)
    else:
        end_time = client.head_object(**target)["LastModified"].isoformat()
        time.sleep(1.1)  # The restore's time has whole seconds.
        client.delete_object(**target)
        shared_cluster.run_command("bucket", "restore", target["Bucket"], f"--to={end_time}")
    assert client.head_object(PartNumber=1, **target)["PartsCount"] == 1
    assert capture_error(
        lambda: client.complete_multipart_upload(MultipartUpload=parts, **upload)
    ) == (404, "NoSuchUpload")
