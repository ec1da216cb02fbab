"""Security groups without OVN's northbound database. See journal/security-groups.md.

`reading` gathers the dump and the hosts' flows, `members` tells which group each list of addresses is, `settling` and
`exact` decide every port's groups by the forward model, and `writing` turns that into SQL and the report.
"""
