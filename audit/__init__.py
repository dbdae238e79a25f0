"""An audit of Rille's promises, from what applications send to real nodes and get back."""
