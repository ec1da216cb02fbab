"""The web console: static pages that read the API, and a loopback proxy for browsers with no certificate."""
