"""GETs the files of a dataset with each HTTP library, in threads, and checks them. It writes nothing to disk.

KESTREL_DIR=DIR python journal/client-http/compare.py DID THREADS    (needs urllib3 and pycurl)
"""

import http.client
import ssl
import sys
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pycurl
import urllib3

from kestrel.client import Client

client = Client.configured()
context = ssl.create_default_context(cafile=client.profile.ca_file)
pool = urllib3.PoolManager(maxsize=32, ssl_context=context, timeout=30)
local = threading.local()


def checksum(response):
    total = 1
    while chunk := response.read(1 << 20):
        total = zlib.adler32(chunk, total)
    return total


def with_urllib3(url):
    with pool.request("GET", url, preload_content=False) as response:
        return checksum(response)


def with_http_client(url):
    parts = urlsplit(url)
    if not hasattr(local, "connection"):
        local.connection = http.client.HTTPSConnection(parts.netloc, context=context, timeout=30)
    local.connection.request("GET", f"{parts.path}?{parts.query}")
    return checksum(local.connection.getresponse())


def with_pycurl(url):
    if not hasattr(local, "curl"):
        local.curl = pycurl.Curl()
        local.curl.setopt(pycurl.CAINFO, client.profile.ca_file)
        local.curl.setopt(pycurl.BUFFERSIZE, 1 << 20)
    total = 1

    def take(chunk):
        nonlocal total
        total = zlib.adler32(chunk, total)

    local.curl.setopt(pycurl.URL, url)
    local.curl.setopt(pycurl.WRITEFUNCTION, take)
    local.curl.perform()
    return total


for fetch in (with_urllib3, with_http_client, with_pycurl):
    files = client.post("/v1/downloads", {"dids": [sys.argv[1]]})
    wall, cpu = time.monotonic(), time.process_time()
    with ThreadPoolExecutor(int(sys.argv[2])) as threads:
        sums = list(threads.map(fetch, [file["sources"][0]["url"] for file in files]))
    assert sums == [int(file["adler32"], 16) for file in files]
    print(f"{fetch.__name__:<18}{time.monotonic() - wall:6.2f} s, CPU {time.process_time() - cpu:6.2f} s")
