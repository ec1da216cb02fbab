"""The rows that agents have reported, each with the report that brought it.

A row is never edited. A newer report ends it and adds another, and ended rows stay for a while as history. So "never
backwards" needs no clock: a source's reports form a chain, and only the next link is accepted.
"""
