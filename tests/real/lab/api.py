"""OpenStack's HTTP APIs, as the lab's administrator."""

import json
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from tests.real.lab.nodes import DEADLINE_S, CommandFailed

ENDPOINTS = {
    "identity": "http://controller:5000/v3",
    "image": "http://controller:9292",
    "placement": "http://controller:8778",
    "compute": "http://controller:8774/v2.1",
    "network": "http://controller:9696",
    "volumev3": "http://controller:8776/v3",
}
PREFIXES = {"network": "/v2.0", "image": "/v2"}
VERSIONS = {"compute": "compute 2.93", "placement": "placement 1.39", "volumev3": "volume 3.70"}


class ApiError(CommandFailed):
    def __init__(self, request, response):
        super().__init__(f"{request} gave {response.status}: {response.read().decode()[:1000]}")
        self.status = response.status


class Api:
    def __init__(self):
        self.token = self.project = self.user = ""

    def request(self, method, service, path, body=None):
        """The answer's headers and its JSON. A body is JSON, or the bytes of a file."""
        is_file = isinstance(body, bytes)
        headers = {"X-Auth-Token": self.token, "Content-Type": f"application/{'octet-stream' if is_file else 'json'}"}
        if service in VERSIONS:
            headers["OpenStack-API-Version"] = VERSIONS[service]
        url = ENDPOINTS[service] + PREFIXES.get(service, "") + path
        data = body if is_file or body is None else json.dumps(body).encode()
        try:
            with urlopen(
                Request(url, data, headers | {"Accept": "application/json"}, method=method), timeout=DEADLINE_S
            ) as response:
                return response.headers, json.loads(response.read() or "null")
        except HTTPError as error:
            raise ApiError(f"{method} {url}", error) from None

    def call(self, method, service, path, body=None):
        """The answer, without the one-key envelope that most of them have."""
        _, answer = self.request(method, service, path, body)
        return next(iter(answer.values())) if answer and len(answer) == 1 else answer

    def get(self, service, path):
        return self.call("GET", service, path)

    def post(self, service, path, body):
        return self.call("POST", service, path, body)

    def answers(self, service, path):
        return self.get(service, path) is not None

    def log_in(self, name="admin"):
        admin = {"name": "admin", "domain": {"id": "default"}}
        identity = {"methods": ["password"], "password": {"user": admin | {"name": name, "password": "lab"}}}
        body = {"auth": {"identity": identity, "scope": {"project": admin}}}
        headers, answer = self.request("POST", "identity", "/auth/tokens", body)
        self.token = headers["X-Subject-Token"]
        self.project, self.user = answer["token"]["project"]["id"], answer["token"]["user"]["id"]
        return self

    def as_member(self):
        """An ordinary user of the same project. An administrator may override a lock."""
        user = self.post("identity", "/users", {"user": {"name": "member", "password": "lab"}})
        (role,) = self.get("identity", "/roles?name=member")["roles"]
        self.call("PUT", "identity", f"/projects/{self.project}/users/{user['id']}/roles/{role['id']}")
        return Api().log_in("member")

    def in_new_project(self, name):
        """As its administrator, who may choose a VM's host."""
        other = Api()
        other.project, other.user = self.post("identity", "/projects", {"project": {"name": name}})["id"], self.user
        (role,) = self.get("identity", "/roles?name=admin")["roles"]
        self.call("PUT", "identity", f"/projects/{other.project}/users/{self.user}/roles/{role['id']}")
        identity = {"methods": ["token"], "token": {"id": self.token}}
        body = {"auth": {"identity": identity, "scope": {"project": {"id": other.project}}}}
        other.token = self.request("POST", "identity", "/auth/tokens", body)[0]["X-Subject-Token"]
        return other

    def fill_catalog(self):
        role = self.post("identity", "/roles", {"role": {"name": "service"}})
        self.call("PUT", "identity", f"/projects/{self.project}/users/{self.user}/roles/{role['id']}")
        for kind, url in ENDPOINTS.items():
            if kind != "identity":
                name = "cinderv3" if kind == "volumev3" else kind
                service = self.post("identity", "/services", {"service": {"type": kind, "name": name}})
                endpoint = {"service_id": service["id"], "url": url, "interface": "public"}
                self.post("identity", "/endpoints", {"endpoint": endpoint})
