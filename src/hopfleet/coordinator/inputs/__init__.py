"""The operator's files, from the replicas' disks to a round."""
