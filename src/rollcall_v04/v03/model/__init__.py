"""Values that every process shares: tables, blocks, signed documents, API views and errors."""
