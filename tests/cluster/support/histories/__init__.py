"""Random histories of S3 requests on one key, and their checker."""
