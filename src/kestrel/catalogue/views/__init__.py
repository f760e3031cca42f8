"""What has happened and how things stand, for people and monitors."""
