# A host read `fenced` while neutron ran inside Apache's ordinary workers

**Found by** its author, who wrote it into the manual as a limit. Fixed.

**Cause.** Agents knew neutron's API by a process's title or user. Under mod_wsgi with no `display-name` and the web server's user, it has neither.

**Fix.** The agent reads Apache's configuration, with its includes. An Apache whose `WSGIScriptAlias` names neutron, and below which no process is known as neutron's,
counts like a service with no known daemon: the host is not fenced, and `hold` fails and says to stop it.

**Rejected.** Holding the workers, which would stop keystone too. Their memory maps, in which Python's sources do not appear.

**Cost.** Such a controller needs an operator. Each look for daemons reads the configuration of a running Apache.

**Tests.** tests/machines/test_neutron_api.py, in which a copy of `cat` plays Apache. It has not been run against a real one.
The files are read as they are now, under `/etc/apache2`, `/etc/httpd` or where `-d` and `-f` say, and Apache's variables are not expanded.
