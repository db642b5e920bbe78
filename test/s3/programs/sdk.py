"""Usage: python3 sdk.py BUCKET. The endpoint and the credentials are in the AWS_* variables."""

import io
import os
import sys

import boto3
import botocore.config
import urllib3

bucket = sys.argv[1]
client = boto3.client("s3")
browser = urllib3.PoolManager(ca_certs=os.environ["AWS_CA_BUNDLE"])
photo, video = os.urandom(200_000), os.urandom(20 << 20)


def read_object(key, **arguments):
    return client.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read()


client.create_bucket(Bucket=bucket)
unusual_keys = ["keys/" + name for name in ["a b+c", "ü&<>'\"", "100%25", "x//y", "../z", "q?=#;", "\x01"]]
for key in unusual_keys:
    client.put_object(Bucket=bucket, Key=key, Body=photo)
    client.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": key})
    assert read_object(key) == read_object("copy") == photo, key
for operation in ["list_objects", "list_objects_v2"]:
    pages = client.get_paginator(operation).paginate(Bucket=bucket, Prefix="keys/", PaginationConfig={"PageSize": 1})
    assert list(pages.search("Contents[].Key")) == sorted(unusual_keys), operation
for key in unusual_keys:
    client.delete_object(Bucket=bucket, Key=key)

client.upload_fileobj(io.BytesIO(video), bucket, "video")
client.copy({"Bucket": bucket, "Key": "video"}, bucket, "copy")
download = io.BytesIO()
client.download_fileobj(bucket, "copy", download)
assert download.getvalue() == read_object("video") == video
assert read_object("video", Range="bytes=8388600-8388619") == video[8388600:8388620]

for signature_version in ["s3", "s3v4"]:
    signer = boto3.client("s3", config=botocore.config.Config(signature_version=signature_version))
    target = {"Bucket": bucket, "Key": f"signed ü/{signature_version}"}
    url = signer.generate_presigned_url("put_object", {**target, "ContentType": "image/jpeg"})
    assert browser.request("PUT", url, body=photo, headers={"Content-Type": "text/html"}).status == 403
    assert browser.request("PUT", url, body=photo, headers={"Content-Type": "image/jpeg"}).status == 200
    url = signer.generate_presigned_url("get_object", {**target, "ResponseContentDisposition": 'attachment; filename="a b.jpg"'})
    response = browser.request("GET", url)
    assert response.data == photo and response.headers["Content-Disposition"] == 'attachment; filename="a b.jpg"'
    assert browser.request("DELETE", url).status == 403
    signer.head_bucket(Bucket=bucket)

    form = signer.generate_presigned_post(bucket, signature_version, Conditions=[["content-length-range", 1, len(photo)]])
    assert browser.request("POST", form["url"], fields={**form["fields"], "file": ("a.jpg", photo)}).status == 204
    assert browser.request("POST", form["url"], fields={**form["fields"], "file": ("a.jpg", photo + b"x")}).status == 400
    assert read_object(signature_version) == photo

boto3.resource("s3").Bucket(bucket).object_versions.delete()
client.delete_bucket(Bucket=bucket)
