"""The operator's decisions. Each checks everything before it changes anything, and none can make a conflict live."""
