"""What may be deleted or ended, and in what order."""
