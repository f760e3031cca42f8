"""What the routes for uploads and registrations share."""
