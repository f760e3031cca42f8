"""Rules as callers state them, and as they are said back."""
