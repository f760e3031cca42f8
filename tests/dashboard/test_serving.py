import requests

from tests.support.api import running_api


def test_only_the_dashboards_own_files_are_served(database_url, tmp_path):
    with running_api(database_url, tmp_path) as root:

        def fetch(path):
            return requests.get(root.url + path, verify=root.ca_file)

        for path in ("/", "/ui", "/ui/"):
            assert (fetch(path).url, "<title>Kestrel" in fetch(path).text) == (f"{root.url}/ui/", True)
        script = fetch("/ui/views/overview.js")
        assert script.headers["Content-Type"] == "text/javascript; charset=utf-8"
        assert "default-src 'self'" in script.headers["Content-Security-Policy"]
        assert fetch("/ui/..%2F__init__.py").status_code == 404
