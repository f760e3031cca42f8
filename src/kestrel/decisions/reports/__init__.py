"""What people are told of the cluster and of their rules."""
