"""What stores are like, and how far their word, their dumps and reports about them are believed."""
