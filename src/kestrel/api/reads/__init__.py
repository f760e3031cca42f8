"""What the routes that offer files to readers share."""
