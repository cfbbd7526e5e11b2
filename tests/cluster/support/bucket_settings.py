"""Changes and checks the CORS rules and the tags of the default bucket."""

from harness.cluster import JsonObject, wait_until
from support.s3_client import BUCKET, create_boto_client, send_unsigned_request

TAGS = [{"Key": "project", "Value": "archive & größe"}, {"Key": "empty", "Value": ""}]


def make_cors_rules(origin: str) -> list[JsonObject]:
    return [{"AllowedOrigins": [origin], "AllowedMethods": ["GET"]}]


def allow_origin(description: JsonObject, origin: str, gateway_index: int = 0) -> None:
    create_boto_client(description, gateway_index).put_bucket_cors(
        Bucket=BUCKET, CORSConfiguration={"CORSRules": make_cors_rules(origin)}
    )


def wait_until_origin_is_allowed(description: JsonObject, origin: str) -> None:
    """Needs no monitor: a gateway adds the header from the rules that it has already received."""
    def is_allowed(endpoint: str) -> bool:
        gateway = {**description, "endpoints": [endpoint]}
        response = send_unsigned_request(gateway, "GET", f"/{BUCKET}/key", None, {"Origin": origin})
        return bool(response.headers.get("Access-Control-Allow-Origin") == origin)

    wait_until(lambda: all(map(is_allowed, description["endpoints"])), f"{origin} is allowed")


def verify_allowed_origin(description: JsonObject, origin: str) -> None:
    for index in range(len(description["endpoints"])):
        rules = create_boto_client(description, index).get_bucket_cors(Bucket=BUCKET)["CORSRules"]
        assert rules == make_cors_rules(origin)
    wait_until_origin_is_allowed(description, origin)
