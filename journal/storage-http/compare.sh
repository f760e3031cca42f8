#!/bin/bash
# Times each client and server in turn, three rounds, on a copy of the source. Run it from the root of the last
# commit that has src/kestrel/standin/http.py, after `pip install pycurl pyreqwest uvicorn`.
here=$(dirname "$0")
for round in 1 2 3; do
  for variant in kept client_aiohttp client_pycurl client_pyreqwest server_aiohttp server_uvicorn; do
    copy=$(mktemp -d)
    cp -r src/kestrel "$copy"
    case $variant in
      client_*) cp "$here/$variant.py" "$copy/kestrel/storage/http.py" ;;
      server_*) cat "$here/$variant.py" >> "$copy/kestrel/standin/http.py" ;;
    esac
    PYTHONPATH=$copy timeout 120 .venv/bin/python -m benchmarks.storage_copies | sed "/warm-up/d; s/^/$variant $round /"
    rm -r "$copy"
  done
done
