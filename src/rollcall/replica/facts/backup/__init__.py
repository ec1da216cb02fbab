"""The backup's rows. They lie apart from the agents', so they can never overwrite a report."""
