"""Checks the Python examples of docs/s3.md. TestS3GuideCommands runs this in the directory that has migrate.py."""
import os
import re
import subprocess
import sys
import urllib.request

import boto3
from botocore.config import Config

s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=Config(signature_version="s3v4"))


def read_object(bucket, key):
    response = s3.get_object(Bucket=bucket, Key=key)
    return response["Body"].read(), response["ContentType"], response.get("CacheControl"), response["Metadata"].get("owner")


def remove_condition(params, **_):
    del params["IfNoneMatch"]  # Debian 12's boto3 predates this parameter.


def check_phone_upload():
    # Pages of two parts stand for those of 1,000.
    s3.meta.events.register("provide-client-params.s3.ListParts", lambda params, **_: params.update(MaxParts=2))
    if "IfNoneMatch" not in s3.meta.service_model.operation_model("CompleteMultipartUpload").input_shape.members:
        s3.meta.events.register("provide-client-params.s3.CompleteMultipartUpload", remove_condition)
    creation_code, completion_code = re.split(r"# Once the phone.*\n", os.environ["UPLOAD_CODE"])
    variables = {"s3": s3, "part_count": 3}
    exec(creation_code, variables)
    bodies = [os.urandom(1 << 20) for _ in variables["urls"]]
    for url, body in zip(variables["urls"], bodies):
        try:
            exec(completion_code, variables)
        except ValueError:
            urllib.request.urlopen(urllib.request.Request(url, body, method="PUT")).close()
        else:
            raise AssertionError("the example completed an upload that lacks a part")
    exec(completion_code, variables)
    exec(completion_code.splitlines()[-1], variables)
    assert read_object("videos", variables["upload"]["Key"])[0] == b"".join(bodies)


def run_migration(command, *failed_keys):
    process = subprocess.run([sys.executable, "migrate.py", command, "source", "target"], capture_output=True, text=True)
    reported_keys = re.findall(r"failed: key='(.*?)'", process.stderr)
    assert (process.returncode, sorted(reported_keys)) == (bool(failed_keys), sorted(failed_keys)), process.stderr


def check_migration():
    keys = ["plain", "v//3", "/v/4", "v/5/", "v/../6", "caf\u00e9", "cafe\u0301", "a +%2F?#\n\x01", "k" * 1024]
    for bucket in ("source", "target"):
        s3.create_bucket(Bucket=bucket)
    for key_index, key in enumerate(keys):
        s3.put_object(Bucket="source", Key=key, Body=os.urandom(key_index * 1000), ContentType="video/mp4",
                      CacheControl="private", Metadata={"owner": "7"})
    run_migration("copy")
    run_migration("check")
    for key in keys:
        assert read_object("target", key) == read_object("source", key), key

    s3.delete_object(Bucket="target", Key="/v/4")
    s3.put_object(Bucket="source", Key="v//3", Body=os.urandom(1000))
    s3.delete_object(Bucket="source", Key="v/5/")
    run_migration("check", "/v/4", "v//3", "v/5/")
    modified_at = s3.head_object(Bucket="target", Key="plain")["LastModified"]
    run_migration("copy")
    run_migration("check", "v/5/")
    assert read_object("target", "v//3") == read_object("source", "v//3")
    assert s3.head_object(Bucket="target", Key="plain")["LastModified"] == modified_at


check_phone_upload()
check_migration()
